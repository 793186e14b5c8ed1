package client

import (
	"reflect"
	"testing"
	"time"
)

// fillFields sets every exported number, flag and time below value, each to another value.
func fillFields(value reflect.Value, counter *int64) {
	switch *counter++; {
	case value.Type() == reflect.TypeFor[time.Time]():
		value.Set(reflect.ValueOf(time.Unix(*counter, 0).UTC()))
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			fillFields(value.Field(index), counter)
		}
	case !value.CanSet():
	case value.CanInt():
		value.SetInt(*counter)
	case value.CanUint():
		value.SetUint(uint64(*counter))
	case value.Kind() == reflect.Bool:
		value.SetBool(true)
	}
}

func TestComponentsReturnEveryFieldOfTheAccountRecord(t *testing.T) {
	w := openOfflineClient(t, newOfflineNetwork(t), new(MemoryStore)).wallet
	expected := w.buildAccountRecord()
	fillFields(reflect.ValueOf(&expected).Elem(), new(int64))
	if expected.RemovedSaleHeight == 0 || expected.ReadCount == 0 || expected.OnlineAt.IsZero() {
		t.Fatalf("record is not filled: %+v", expected)
	}
	w.book.Account = expected.Account
	w.loadAccountRecord(expected)
	if actual := w.buildAccountRecord(); !reflect.DeepEqual(actual, expected) {
		t.Errorf("record is %+v, expected %+v", actual, expected)
	}
}
