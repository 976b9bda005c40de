# An update was lost if the value was an element of a map, or a second reply

- **Found by:** A model tester.
- **Symptom:** A task stored its element plus 1 over a concurrent update. So did the second of two callers that a server answered from one read.
- **Cause:** Only the procedure of a map was analysed, and a reply carried only the reads since the previous one.
- **Fix:** The tasks of a map inherit the reads behind its lists, and a reply is also analysed as a message.
- **Cost:** Every task inherits the reads of all elements.
- **Test:** The cases `lost_update_through_map_element` and `lost_update_through_second_reply`.
