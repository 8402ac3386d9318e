# Dead links delay a recorded answer

**Found by** a model tester (records). It was a regression of [the wait for a bookmark](../../store-answer-after-bookmark.md).

**Scripts** `dead_links_delay_recorded_answer`.

**Symptom** A firewall drops the packets of a member's open links, while new connections work. For 3.4 s, repeats of signed sessions answer `outcome_unknown`.

**Cause** An answer relies on `bookmark_file` once all children are silent. A replica that answers on a second link is not silent, so that it is not
blamed, but its own link cannot confirm a bookmark.

**Fix** A replica with such a stalled link does not count as a reachable holder.

**Cost** While all links are stalled, an answer's evidence is only in the file, as it is while all children are silent.

**Tests** The scenario.
