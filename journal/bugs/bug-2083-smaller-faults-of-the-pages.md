# 2083. Smaller faults of the pages

**Found by** an independent test of the pages.

| seen | cause | fix | test in `tests/test_pages.py` |
| --- | --- | --- | --- |
| An answer waited for ever on a hung gateway. | Its stream had no limit. | It fails after 45 s of silence, three times the gap between keep-alives. | `test_an_answer_fails_once_its_gateway_has_long_been_silent` |
| A receipt could not be copied. | It is drawn cut short. | A button copies it. | `test_what_only_looks_like_markdown_…` |
| `checked:RECEIPT` was refused. | The label was taken for part of it. | The page takes it off. | `test_a_receipt_is_looked_up_with_its_label_in_front` |
| A tab kept an earlier pool's verdicts. | It only ever appended. | See [bug 2080](bug-2080-six-tabs.md). | none |
| Four sentences were untrue. | | They are reworded. | none |
| A reload dropped the demo's scenes, and the model was not shown them. | They were drawn outside the chat's turns. | Each is a turn. | `test_an_answer_outlives_a_volunteer_…` in `tests/test_demo.py` |
