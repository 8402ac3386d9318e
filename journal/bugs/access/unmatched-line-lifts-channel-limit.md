# A line of `existing_channels_file` that matched nothing lifted the channel's limit

**Found by** a model tester.

**Symptom** With a reversed txid or CR line ends, `check` passed, and a commitment that gave away 600,000 sat counted 0.

**Cause** A channel whose exact outpoint was absent fell back to `new_channels`, and only LF ended a line.

**Fix** A listed key index within `new_channels` or `joint_channels` is an invalid configuration. An output that is listed under another index or byte order is refused with that cause. CR ends a line. Cost: a configuration with such an overlap must be corrected before the upgrade.

**Test** `test_reversed_txid_resets_channel_balance`, `test_carriage_returns_empty_channel_list`, `mistyped_line_does_not_make_an_existing_channel_a_new_one`, `invalid_line_is_named`. Both scripts had ended at a failed `check`; they now correct `new_channels` and also require the refusal.
