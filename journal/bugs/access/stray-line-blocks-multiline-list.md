# A stray line makes a failed reload ignore the list before it

**Found by** a model tester (area access).

**Scripts** `stray_line_blocks_multiline_list`.

**Symptom** An intact `revoked_keys` of several lines was followed by a comment without `#`. After SIGHUP the revoked key still
worked.

**Cause** The repair of a statement tried only its first line, and all lines up to the next statement.

**Fix** It takes the longest valid prefix of those lines.

**Cost** None.

**Tests** The scenario.
