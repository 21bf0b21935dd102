# Bug 940: a real template no longer loaded

**How it showed.** Found by an independent tester, in the fix of [bug 661](bug-661-scopes-and-attributes-in-a-template.md). A model with Jamba 1.5's template had given Jinja's prompts, and was now refused as it loaded.

**Cause.** For `documents` and `knobs` it keeps macros in a list, and calls them from there. Both were refused wherever they stood, though a plain chat never reaches them.

**Fix.** They are refused once they are reached.

**Test.** `a_list_of_macros_that_is_never_filled_is_no_reason_to_refuse`, in the model's crate.

**Cost.** None. Such a chat with `documents` or `knobs` still gets a 400. Qwen3-Omni's templates never loaded, since one name is both a namespace and a loop's variable there. Both belong to [bug 594](bug-594-pythons-types-in-a-template.md).

**Checked independently.** Jamba's template gave Jinja's prompt in 4 of 4 chats. Of 44 cases with macros and calls, 14 matched Jinja, 30 got a 400, and none differed.
