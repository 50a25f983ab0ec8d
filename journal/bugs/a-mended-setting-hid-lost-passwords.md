# Correcting a setting of Synapse hid a loss and copied nothing

**Found by** an independent tester of moves from Synapse, a model: `mended_setting_hides_lost_passwords` and `public_upload_needs_token`.

**How it showed.** Passwords were turned on after the first copy. The cutover named no loss, and no password worked. Uploads needed a token although `enable_authenticated_media` was off.

**Cause.** Each account was copied under the settings of that moment, and losses were counted under the last. The setting for media was never read.

**Fix.** The progress holds a keyed digest of all the settings. When it changes, the parts that settings shape are copied again. A list of the settings that matter lost, as it would drift. A stopped move now counts its losses again too.

**Cost.** Any edit of Synapse's settings costs one more pass over accounts and the list of uploads.

**Test.** `test_settings_that_are_corrected_after_the_first_copy_take_effect` in `tests/importing/test_nothing_is_lost_in_silence.py`, which failed without the fix.
