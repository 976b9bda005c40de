#include "loops/fallback/claims.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <vector>

#include "loops/fallback/write_set.h"
#include "math/random_generator.h"
#include "value/shared_space.h"

namespace alate::loops {
namespace {

constexpr int64_t kWholeObject = -1;
constexpr size_t kMaxSavedWordCount = 1 << 20;
constexpr size_t kMaxClaimCount = 1 << 16;

class Claims {
 public:
  void clear_entries() {
    entries_.clear();
    copies_.clear();
    saved_words_.clear();
  }

  /// `claimant` is an iteration, kAnyIteration, or less than that for a partition into rows.
  /// `written_words` is empty for a read.
  bool try_claim(Value object, int64_t row, int64_t claimant, std::span<Value> written_words) {
    if (entries_.size() >= kMaxClaimCount ||
        saved_words_.size() + written_words.size() > kMaxSavedWordCount)
      return false;
    Entry& entry = entries_.try_emplace({object.get_bits(), row}, Entry{claimant}).first->second;
    if (entry.claimant != claimant) {
      if (entry.is_written || !written_words.empty() ||
          std::min(entry.claimant, claimant) < kAnyIteration)
        return false;
      entry.claimant = kAnyIteration;
    } else if (!written_words.empty() && !std::exchange(entry.is_written, true)) {
      copies_.push_back({claimant, object, written_words, saved_words_.size()});
      saved_words_.insert(saved_words_.end(), written_words.begin(), written_words.end());
    }
    return true;
  }

  void restore_words(int64_t first_iteration) const {
    for (const Copy& copy : copies_) {
      if (copy.iteration >= first_iteration)
        std::copy_n(&saved_words_[copy.offset], copy.words.size(), copy.words.begin());
    }
  }

  void update_generators(int64_t iteration_count) const {
    for (const Copy& copy : copies_) {
      if (copy.iteration >= iteration_count || !has_type(copy.object, ObjectType::kRng)) continue;
      auto& generator = *reinterpret_cast<math::RandomGenerator*>(copy.words.data());
      generator = math::RandomGenerator(generator.get_state());
    }
  }

 private:
  struct Entry {
    int64_t claimant;
    bool is_written = false;
  };
  struct Copy {
    int64_t iteration;
    Value object;
    std::span<Value> words;
    size_t offset;  ///< In `saved_words_`.
  };

  boost::unordered_flat_map<std::pair<uint64_t, int64_t>, Entry> entries_;  ///< By object and row.
  std::vector<Copy> copies_;
  std::vector<Value> saved_words_;
};

Claims& get_claims() {
  thread_local Claims claims;
  return claims;
}

/// The words after the header, or none unless `value` is an object that a batch may write.
std::span<Value> find_writable_words(Value value) {
  if (!value.is_object() || is_in_shared_space(value)) return {};
  const Header header = get_header(value);
  return {value.get_address() + 1,
          header.has_slots() ? header.get_length() : header.get_length() / sizeof(Value)};
}

uint64_t claim_object(void* /*context*/, uint64_t bits, uint64_t iteration, uint64_t is_write) {
  const Value object = Value::from_bits(bits);
  const std::span<Value> words = find_writable_words(object);
  const bool has_succeeded =
      words.empty() ? is_write == 0
                    : get_claims().try_claim(object, kWholeObject, static_cast<int64_t>(iteration),
                                             is_write != 0 ? words : std::span<Value>());
  return has_succeeded ? simd::kTrueMask : 0;
}

template <bool kIsWrite>
uint64_t claim_row(void* /*context*/, uint64_t link_address, uint64_t row, uint64_t iteration) {
  const auto& link = *std::bit_cast<const WordLink*>(link_address);
  const Value object = Value::from_bits(link.first);
  const uint64_t row_length = link.second;
  const std::span<Value> words = find_writable_words(object);
  if (row_length == 0 || row >= words.size() / row_length) return 0;
  Claims& claims = get_claims();
  const bool has_succeeded =
      claims.try_claim(object, kWholeObject, kAnyIteration - static_cast<int64_t>(row_length),
                       {}) &&
      claims.try_claim(object, static_cast<int64_t>(row), static_cast<int64_t>(iteration),
                       words.subspan(row * row_length, kIsWrite ? row_length : 0));
  return has_succeeded ? simd::kTrueMask : 0;
}

}  // namespace

void clear_claims() { get_claims().clear_entries(); }

void undo_claimed_stores(int64_t first_iteration) { get_claims().restore_words(first_iteration); }

void finish_claims(int64_t first_iteration) {
  undo_claimed_stores(first_iteration);
  get_claims().update_generators(first_iteration);
}

namespace callbacks {

const simd::Callback kClaimObject = claim_object;
const simd::Callback kClaimRowForReading = claim_row<false>;
const simd::Callback kClaimRowForWriting = claim_row<true>;

}  // namespace callbacks
}  // namespace alate::loops
