# 2221. A download could mix revisions, or lack files

**Found by** an independent reading of Hugging Face's documented ways, and then shown against a hub of our own.

| seen | cause | fix |
| --- | --- | --- |
| Files on a later page of the list seemed absent. | One page was read. | `Link` is followed. |
| A `config.json` of one commit came with the rest of another. | `main` was resolved for each request. | It is resolved once. |
| A small file that was damaged in the cache was used. | Only its length was checked. | Its Git hash is. |
| Shards of other names were missed, and unused variants fetched. | They were chosen by a pattern. | The index names them. |
| A 429 ended the command. | The wait that it names was not read. | It is waited out, up to three times. |

**Tests.** `tests/test_downloads.py`, one for each row.
