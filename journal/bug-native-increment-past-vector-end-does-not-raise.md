# An increment past a vector's end did not raise

**Found by** a model tester. **Test:** `connectors/native_increment_past_vector_end_does_not_raise`.

The guard bytes were a quiet NaN, which arithmetic returns unchanged. They are now a signaling NaN, which arithmetic makes quiet.
