# Bug 770: a template that only we refused was tried again with other variables

**How it showed.** By reading, on the fix of [bug 660](bug-660-more-of-minijinjas-ways.md), by an independent tester. `{% if tools is none %}{{ a | center }}{% else %}Tools{% endif %}` gave `Tools`, where Jinja takes the other branch.

**Cause.** A template that is made for tools fails without them, so after any error it was run again with `tools=[]`. That included errors which Jinja does not have, so a refusal could become another prompt.

**Fix.** It is run again only after `raise_exception`, or an operation on `none` or on something undefined. Our own refusals have another kind of error.

**Test.** `what_only_we_refuse_is_not_tried_again_with_an_empty_list_of_tools`, in the model's crate, fails without the fix.

**Cost.** None for `trl`'s 220 templates: see [bug 661](bug-661-scopes-and-attributes-in-a-template.md).

**Checked independently.** In 20 templates that were aimed at the second try, no refusal became another prompt.
