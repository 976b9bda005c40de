# Python dropped output with an unencodable character

**Found by** a model tester. **Test:** `connectors/python_drops_output_with_unencodable_character`.

`UnicodeEncodeError` is a `ValueError`, which was taken for a closed stream. Such characters are now written as escapes.
