# Bug 379: a hostile chat template can still take all of a gateway's memory (open)

**How it showed.** Of 26 expressions tried after [bug 103](bug-103-a-templates-indent.md), five ended a gateway that was held to 3 GB: `"{:3000000000}".format(1)`, and `join`, `tojson`, `string` and `pprint` of a list
that holds one long text 100,000 times. It takes a model's file that was made for this, which the operator chose.

**Cause.** MiniJinja charges for those only once they are made.

**Why it is open.** Any way to print a value that shares its parts does it, so to mend them one by one would not end the kind. Templates would have to run in a limited process, as grammars do. That was not tried.

**Test.** `tests/test_hostile_template.py`.
