package audit

// introduction precedes the verdicts.
const introduction = "Every phone sends all of its packets through one validator, its entry. A malicious entry can identify " +
	"its own phones, so a result for other validators does not hold for that one. Where an adversary has several " +
	"strategies, the result is that of its best."

// term is one entry of the page's glossary.
type term struct{ Name, Meaning string }

var glossary = []term{
	{
		"Entry, middle, exit",
		"The three validators that a packet crosses, also called mixes. The entry sees the phone, and the exit sees the payment.",
	},
	{"Slot", "The time of one block, usually 10 s. A payment that misses its slot waits for the next."},
	{"Slotted, poisson", "The sending schedules: one packet just before each slot, or packets at random times."},
	{"Frame", "A packet on the link between a phone and its entry."},
	{"Cohort", "The phones whose packets leave together and mix with each other. A network of under 120,000 phones has one."},
	{"Lead", "How long before its slot a phone sends."},
	{"Carried payment", "A payment that the seller's phone sends for the buyer."},
	{"Guard", "The one exit that can read a wallet's own queries, such as balance checks."},
	{"Link observer", "Sees the time and size of every packet on every link."},
	{"With the ledger", "Also knows each payment's account and block, as every validator does."},
	{"Proposer", "The validator that builds a block. It also sees the exit of each payment."},
	{"Observer of online times", "Has the ledger, and sees when each phone is connected."},
	{"Link blocker", "Has the ledger, and cuts phones' links slot by slot."},
	{
		"First guess right",
		"The adversary ranks all phones for each account. This is the share of accounts whose phone it ranks first.",
	},
	{"Identified", "The first guess is right for half of the accounts."},
	{
		"Phones left",
		"The number of equally likely phones that would leave the adversary as unsure as it is, for the median account.",
	},
	{"Worst account", "The phones left for the account with the fewest."},
	{"Guesses needed", "The mean rank of the right phone."},
	{"AUC", "How well a classifier tells two kinds of phone apart: 0.5 is chance, and 1 is certainty."},
}
