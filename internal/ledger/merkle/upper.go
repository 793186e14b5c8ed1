package merkle

import "slices"

// A path that does not fit one answer travels in two. The second holds the upper path, for which a validator needs only
// the top of the tree that the first came from.

// lowerDepth is the number of siblings in a first part.
const lowerDepth = 6

// MaxUpperPathSize is the greatest size of an upper path, in a tree of 2^21 leaves.
const MaxUpperPathSize = (21 - lowerDepth + MaxRootDepth) * NodeSize

// computeUpperDepth returns the number of the account tree's levels in an upper path.
func (s Shape) computeUpperDepth() int { return max(ComputeDepth(s.CountLeaves())-lowerDepth, 0) }

func (s Shape) computeUpperSize() int { return (s.computeUpperDepth() + int(s.RootDepth)) * NodeSize }

// RemoveUpperPath removes from a whole path the siblings that UpperTree.BuildPath returns.
func (p *SaltedPath) RemoveUpperPath() {
	p.Siblings = p.Siblings[:len(p.Siblings)-p.computeUpperSize()]
}

// UpperTree is an immutable copy of the top of a SaltedTree. It takes at most 1 MB.
type UpperTree struct {
	shape    Shape
	levels   nodeLevels
	rootPath []byte
}

// CopyUpperTree returns the top of t.
func (t *SaltedTree) CopyUpperTree() *UpperTree {
	upper := &UpperTree{shape: t.shape, rootPath: slices.Clone(t.RootPath)}
	for _, nodes := range t.levels[len(t.levels)-1-t.shape.computeUpperDepth():] {
		upper.levels = append(upper.levels, slices.Clone(nodes))
	}
	return upper
}

// ComputeSize returns the approximate memory of t.
func (t *UpperTree) ComputeSize() int { return 2*len(t.levels[0]) + 256 }

// BuildPath returns the upper path of an account, and whether the tree has that account.
func (t *UpperTree) BuildPath(account uint32) ([]byte, bool) {
	if account >= t.shape.AccountCount {
		return nil, false
	}
	siblings := t.levels.appendSiblings(make([]byte, 0, MaxUpperPathSize), account>>lowerDepth)
	return append(siblings, t.rootPath...), true
}
