# K112 and 2256. The outside checker excused too much, and had one false alarm

**Found by** an independent reading of the checker, and by seed 7002 of the record.

| seen | now |
| --- | --- |
| A gateway that had restarted in an outage might refuse whenever its peer was hurt. | Not once it has served since its start. |
| An honest answer might be tainted if two neighbours were only paused or cut off, and lost their disks at any later time. | Both have to go down. |
| Any fault of a gateway excused a whole further budget. | A kill or a pause excuses a second's charges. |
| A cheater was said to be flagged without cause, though a kill had taken its open sessions from its diary. | Such a diary shows nothing either way. `nobody_honest_is_flagged` still judges that flag. |

**Test.** `tests/test_checker_excuses.py`.

**Still open.** The checks of T5 and of the upload cap are weaker than in format 1, and a restore may end `checked`, which is K5.
