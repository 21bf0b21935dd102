# Blame follows keys

## The problem

A receipt has to say who served its answer, so that a later flag or stop can reach it. Formats 1 and 2 gave each volunteer 32 bits of its invitation. A volunteer could choose those ([2037](bugs/bug-2037-a-chosen-secret-took-anothers-identity.md)), and a restore gave them out twice ([2038](bugs/bug-2038-a-restore-gave-a-name-twice.md)). An earlier patch had mixed 16 bits of the key in for founders, and that patch was the way in for the first of the two.

## Options

Sizes and odds are worked out. Only the last was built.

| option | bytes for each stage | why not |
| --- | --- | --- |
| Mend the packing of the 32 bits | 3 to 5 | A restore still gives one use to two machines, and 32 bits of a key can be aimed at in minutes. |
| The whole key | 32 | An id for 8 stages has over 400 characters. |
| 64 bits of the key | 8 | Meeting any of a thousand volunteers takes 2^54 tries, which can be bought. |
| A hash of key and run, as counts use | 8 | Safe, but each label hashes every flag and every stop anew. It also changes the shape of receipts, rows, the index and signed records, and each needs a reader for its old one. |
| **72 bits of the key, in the old field** | 11 | Chosen. Meeting any of a thousand takes 2^62 tries. |

Integers are encoded with a variable length, so a `u32` and a `u128` of the same value have the same bytes. A `Mark` below 2^32 is an old one, and is compared as before. Nothing that was stored or signed changes, and there is no migration.

A flag already had its key. It keeps the old bits too, for old answers, and a stop is listed under both marks.

## Names

A name is only shown, but a verdict bears it, so it must not be given twice either. The first thought was to hash the machine's secret into it. A changed volunteer chooses that secret, and 2^29 tries find any name. So the name comes from the entropy of the batch that enrols it.

## Old logs

The new rules would give an old log other names, and so other verdicts. `Rules` in the register says which hold. It follows from the log's version and is never stored, so snapshots keep their shape.
