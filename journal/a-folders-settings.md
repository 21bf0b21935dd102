# Every setting of a folder is followed or refused

**Problem.** Bugs 2022, 2023, 2027 and 2028 were one mistake: the reader of folders took what it knew and passed over the rest. No audit sees that, since the reference gets the same model.

| option | why not |
| --- | --- |
| Read the four things that were reported | The next key would be passed over in the same silence. |
| Refuse only keys that `transformers` is known to read | `is_causal` is read by shared code, and appears in no family's configuration. A list of dangerous keys is never whole. |
| Warn of unknown keys | The pool would still serve another model. |
| **Refuse whatever is not read, listed as harmless, or at its neutral value** | Chosen, as for GGUF files. The refusal names the key, and taking it out is one edit. |

The defaults and the ranking of keys are from running `transformers` 5.27.1's configurations. The lists of harmless keys were tried on the three SmolLM2 folders and on folders that it saved. Other makers' folders could not be fetched, so some may have a harmless key that is refused.

**Old pools.** A node or `evidence check` may be given the published folder, and must then get the pool's very bytes. So if the present reading gives another id, the folder is read once more without what was added since, and with its name. At first that used the new defaults, and an independent test found that a node then refused the folder of a pool that had been misread. So it has the old ones.

**A wrong guess:** that the name could simply be dropped. Clients ask for the model by it.
