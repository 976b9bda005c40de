#include "cluster/services/shard_round.h"

namespace alate {

std::span<const ShardRound::Request> ShardRound::get_remaining_requests() {
  if (requests_.empty()) {
    for (Chunk& chunk : chunks_) {
      visit_requests(chunk.content.requests, [&](ByteView key, ByteView body) {
        requests_.push_back({key, body, &chunk});
      });
    }
  }
  return std::span(requests_).subspan(get_completed_count());
}

bool ShardRound::try_store_state(ByteView state) {
  const ByteView key = requests_[get_completed_count()].key;
  if (!may_grow_ && state.size() > find_state(key).value_or(ByteView()).size()) return false;
  table_->store_state(key, state, commit_number_);
  return true;
}

void ShardRound::complete_request(std::optional<ChunkResult> result) {
  Chunk& chunk = *requests_[get_completed_count()].chunk;
  if (result && !chunk.result) chunk.result = std::move(result);
  completed_count_.store(get_completed_count() + 1, std::memory_order_relaxed);
}

}  // namespace alate
