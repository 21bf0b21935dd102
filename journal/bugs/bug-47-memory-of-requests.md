# Bug 47: small requests took gigabytes

**How it showed.** Three compressed chats of 15 KiB took 2 GiB. Junk in a schema took 350 MiB in each grammar's process, `n` = 16 with 20
log-probabilities took 1.1 GB, and a nested tool took 2 GB once a template had indented it.

**The cause.** Only a body's bytes were limited, and not what was made of them.

| what grew | the fix |
| --- | --- |
| The body as a tree, at 150 times its size | It is measured first (`openai/extent.rs`): at most 64 levels, 32,768 lists and objects, and 65,536 values besides two for each token of the context. That also bounds what a template can indent. The `arguments` of earlier calls are JSON inside strings, and are measured together. |
| Schemas and answers, kept until they were read | They are booked before the request starts, and stay booked until its response has been read. |
| Log-probabilities as a tree | They are written as the client reads them (`http/long_bodies.rs`). |
| A prompt's rows, made before it was admitted | They are made after. |
| Grammars' processes, 512 MiB each and as many as there were choices | Only until its first mask may one take that much, and each user's get there one at a time. From then on the kernel holds it to 64 MiB, or to 48 more than it has, and that is booked. |

Of each kind of memory a request may have a third, and a user a half. A larger request gets a 400 that names the limit.

**The tests** are in `tests/test_http_limits.py`, and `memory_is_never_overbooked…` in `admission.rs`.

**The cost.** The limits above. Grammars are booked against half of the machine's memory, so with 16 GiB one user has at most 64 answers with a schema or tools under
way at a gateway. Long responses have no `Content-Length`.

**Not booked** are the rows that a session adds as it runs, which the gateway keeps for audits. They are bounded only by the user's share of the volunteers' caches.

**Checked independently.** By reading only. No way past the booking was found. The processor time of many grammars at once was not tried.
