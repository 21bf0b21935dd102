# Two commands from a model's name to a chat

## The problem

Tried as a new operator would, a pool took 20 commands. `init --model` took only a GGUF file on disk, and said of a name on Hugging Face that a stand-in's file could not be read.
The script that ran a pool on one machine was in the checkout, so an installed program lacked it, and it needed bash and curl. The demo took its model out of a stranger's Python package, with pip.

## Fetching

| option | why not, or why |
| --- | --- |
| The `hf-hub` crate, 1.0 | It would share Python's cache. But it always brings the Xet client and a second HTTP stack into a program that volunteers download, and into a CI that has four minutes to spare. Judged from its manifest; not built. |
| `hf-hub` 0.5, on `ureq` | Small, but a line that its makers have left. |
| **The volunteers' own download** | It already resumed, checked hashes, drew a bar and honoured `SSL_CERT_FILE`. It needed only a proxy, longer patience, and no retries of a 403. |

The first idea for the list of files was `/api/models/NAME?blobs=true`. A mirror gave sizes there and no hashes. `/tree/main` has both. It is not paged through, so a repository of over 1,000 files may seem to lack one.
Small files have only git's SHA-1 there. So they are checked by length, and deleted when the listing says that they have changed.

Only the files that conversion reads are fetched. Mistral's repositories hold each model twice, and gpt-oss's three times.

## `run`

It starts each node as a process of the same program, so what an operator tries is what they later deploy. Threads in one process would start faster and share weights, but a crash would then be no test of anything.
The folder layout is the old script's, so its pools resume. Children get their own process group: with the terminal's Ctrl-C reaching all at once, volunteers would wait for audits from auditors that had gone.

It prints a link with a token after the `#`, which no server sees. The page takes such a token only on a loopback address. Anywhere else, a stranger's link could make a visitor chat under the stranger's name.

## Changing the model

| question | choice | the other way |
| --- | --- | --- |
| Where do the new files go? | A folder of their own, named by the manifest's hash. Nodes find the folder that the pool file names. | Swapping `model` takes files from under running nodes, and a crash between the two renames leaves no model. |
| What of hits on the old model? | They still count. The pool file lists former models, and each row of a verdict is recomputed with its own. | Forgetting them gives each cheater a clean slate, and drops a verdict that was earned in an outage, against promise 4. The pool recorded for format 1 has just such hits waiting. |
| How does a node switch? | A gateway or an auditor starts afresh, once the new files are on its disk. Nodes survive being killed, so that path is well tested. | Swapping in place would touch every cache and session. |
| And while some have switched? | A gateway's calls name its model, and an auditor closes the link of one that has the other. | The auditor would find every signature wrong, or compute a user's answer with the other weights. |

A pool that never changed sends nothing more. The number of stages cannot change, since it is in volunteers' names. Answers that are under way at a gateway are cut, as at any restart.

An independent record found one fault: after a change to a model that is not converted, a gateway with `--shared-prefix` started afresh and refused its own options, which stopped the pool. Options for integers are now passed over there.

## A volunteer's new address

After a new lease a volunteer printed "serving" while the pool gave 503 for good: its links to gateways came back, but its listening socket was bound to the old address. It now looks every 5 s at the address through which the pool is reached,
and at the relay's, and starts afresh if either has changed. Binding anew in place would save loading the weights, but starting afresh is the path that hours, pauses and moves already take. In network namespaces it served again after 17 s with a relay
and 20 s without (one run each). The relay's change of address has not been tried. A QUIC link now ends after 20 s of silence, and not 10, to outlive iroh's own gaps; that has no test.

## Other systems

Not begun. The program needs Linux in some twenty files outside `crates/system`, half of them the gateway's, which forks. A volunteer that is a crate of its own would need none of those, so the port should follow the split of `node` by role.
For Rust 1.95, conda-forge has the library for `x86_64-pc-windows-msvc`, and none for Windows with MinGW, arm64 Linux or macOS. `scripts/other-processors` gets arm64's from Debian.

## Tried by the manual, at a 70B's width

A model that had not written this code followed the manual alone, on 7847f772. Each figure is one run on four cores with AVX-512 VNNI, which all nodes shared with each other and with builds. There was no card, systemd or Docker.

```sh
scripts/make-large-model wide.gguf --layers 6 --distinct 2 --vocabulary 128256 --context 131072
```

Six layers filled the 20 GB of disk that the trial had. The pool had three stages of 1.71 GB and ends of 2.17 GB. It was made as in "On one public host", in a network namespace with Pebble. The service's command ran as a user without rights. Three volunteers joined by one shared link with no option, within 80 s.

OpenAI's client sent 8,000 random tokens to `hearthmesh:checked`, and got 16 tokens, `checked`, after 244 s. With each volunteer capped at just what it was asked for, it took 187 s, and was `checked` too.

| MiB | asked for | its peak | its peak after loading |
| --- | --- | --- | --- |
| stages 2 and 3 | 3,371 | 3,365 | 1,828 |
| stage 1, before | 4,775 | 4,937 | not measured |
| stage 1, now | 4,973 | 4,939 | 2,896 |

So nobody is asked for over 1.01 times its peak. But that peak lasts seconds, and is 1.8 times what serving took: loading layer by layer is still the largest gain left.
`init` took 8 minutes, and 15 of processor time where it had said 28. The auditor peaked at 10.8 GB, as `init` had said, and the gateway at 5.5 where it had said 7.8.

| what the trial found | what was done |
| --- | --- |
| `init` peaked at 16.5 GB with its mapped files, and had said 11.6. It kept every stage that it loaded for the known answers, so a 70B would have taken over 70 GB, after hours of work. | It holds one at a time. With 48 small layers in 16 stages, its own memory fell from 1,058 to 404 MB. It says 339 there, and said 9.1 GB where three wide layers took 7.5. |
| Stage 1 passed its cap by 3%. The embedding is over half of its file, and its scales are copied twice. | The estimate counts both. |
| `init` said that a volunteer needs 3.6 GB for a request of 131,072 tokens, and left out 6.8 GB for its rows. | It counts them, and says with how little one can join. |
| Equal machines were placed as unequal ones. | See [fitting a stage](fitting-a-stage.md#a-busy-moment). |
| With `HF_HUB_OFFLINE`, a model that the hub's own client had was refused with no advice. | The refusal names that folder. It is not taken unasked, since a missing template would change answers unseen. |
| A command whose output was closed, as by `head`, printed a panic. | It ends quietly. |
| The manual had no `--root` for `change-model`, nothing on the first stage's memory, and nothing on port 443 under Compose, which was found by reading. | Added. |
| The first prompt waited over 80 s with every node idle. The [floor](../crates/gateway/docs/floor.md) holds a prompt back until its first token is 30 s away, and only then do volunteers begin their own minute or so. | Not mended. |

## Installed outside the checkout

All on 7847f772. From each of three installs, `init` with SmolLM2-135M-Instruct and `run` gave the same chat answer to OpenAI's client, once `audited` and once `checked`.

| install | its build, on busy cores |
| --- | --- |
| the wheel of `scripts/release`, in a new environment | 13 min |
| `cargo install --locked --git file://… hearthmesh` | 15 min |
| `pip install git+file://…` | 10 min more, with the same target folder |

`scripts/try-release bullseye` passed. The tarball's 868 pages have 1,667 relative links. Each leads to a file in it, and all 242 that name a heading find it.
