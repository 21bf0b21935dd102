# Bug 2703: four small faults of calls

**Found by** an independent test of the fixes of 2275 and 2407. **Open, and not tried.**

| how it showed | cause |
| --- | --- |
| After 8 values were taken back in one answer, a later call of a `{"type": "object"}` tool gets `{}`. | `may_try` applies its limit to admissions that start no trial. |
| After three line breaks behind its `{`, a call with no required key loses its arguments. | The blanks are read as those after `{` and those before `}`. |
| The name of a tool that is not on offer is cut at a letter that no name has: `mail_trucco@y.com` became `mail_trucco`, in 2 of 96 answers of SmolLM2. | The mask allows only the letters of names. |
| Qwen3-Coder's own format comes back as words if its tool is not on offer. | `unread_call` looks only for tools that are allowed. |
