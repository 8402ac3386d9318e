# A shutdown after a pause dropped its answers

**Found by** a model tester, as a lead.

**Scripts** shutdown_after_pause_drops_answers

**Symptom** A process that got SIGTERM during a pause of over 5 s could close its connections without answering the requests in progress.

**Cause** After such a pause no connection is written until the files are reloaded. The loop that reloads ended at the signal, which it could see
first.

**Fix** Resumptions are followed during the drain too. The two run concurrently, so a blocked reload does not delay the exit.

**Cost** None.

**Tests** The scenario.
