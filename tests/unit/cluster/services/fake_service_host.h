#pragma once

#include "cluster/services/service_context.h"
#include "cluster/services/shard_round.h"

namespace alate {

/// A state is a list of these, one for each request that has changed it.
struct AppliedRequest {
  uint32_t id;
  uint32_t handler_version;

  bool operator==(const AppliedRequest&) const = default;
};
using KeyHistory = std::vector<AppliedRequest>;

/// The reply, or the raised value, is the state afterwards.
struct FakeRequest {
  enum class Kind : uint8_t { kAppend, kRead, kRaise };
  friend constexpr Kind get_last_enumerator(Kind /*type*/) { return Kind::kRaise; }

  Kind kind = Kind::kAppend;
  uint32_t id = 0;
};

/// The content of a handler's file.
inline SharedBytes make_fake_handler(uint32_t version, size_t padding_size = 0) {
  return share_bytes(encode_frame(version) + Bytes(padding_size, ' '));
}

class FakeServiceHost final : public ServiceHost {
 public:
  explicit FakeServiceHost(Endpoint& endpoint) : endpoint_(endpoint) {}

  std::shared_ptr<ServiceHandler> create_handler(const std::string& /*user*/,
                                                 SharedBytes initial_state,
                                                 SharedBytes handler) override {
    return std::make_shared<Handler>(*this, std::move(initial_state),
                                     ByteReader(*handler).read_fixed<uint32_t>());
  }

  void run_in_background(std::function<void()> work, std::function<void()> on_done) override {
    const Duration delay = std::chrono::microseconds(endpoint_.generate_random() % 2000);
    endpoint_.start_timer(delay, std::move(work));
    endpoint_.start_timer(2 * delay, std::move(on_done));
  }

 private:
  class Handler final : public ServiceHandler {
   public:
    Handler(FakeServiceHost& host, SharedBytes initial_state, uint32_t version)
        : host_(host), initial_state_(std::move(initial_state)), version_(version) {}

    void apply_round(std::shared_ptr<ShardRound> round, std::function<void()> on_done) override {
      const auto apply_requests = [round, initial_state = initial_state_, version = version_] {
        while (!round->get_remaining_requests().empty())
          apply_request(*round, *initial_state, version);
        round->encode_changes();
      };
      host_.run_in_background(apply_requests, std::move(on_done));
    }

   private:
    static void apply_request(ShardRound& round, ByteView initial_state, uint32_t version) {
      const auto [key, body, chunk] = round.get_remaining_requests().front();
      const auto request = decode_frame<FakeRequest>(body);
      auto history = decode_frame<KeyHistory>(round.find_state(key).value_or(initial_state));
      bool is_raised = request.kind == FakeRequest::Kind::kRaise;
      if (request.kind == FakeRequest::Kind::kAppend) {
        history.push_back({request.id, version});
        is_raised = !round.try_store_state(encode_frame(history));
      }
      if (!is_raised && chunk->content.kind != ChunkKind::kCall) return round.complete_request();
      round.complete_request(ChunkResult{is_raised, encode_frame(history)});
    }

    FakeServiceHost& host_;
    SharedBytes initial_state_;
    uint32_t version_;
  };

  Endpoint& endpoint_;
};

}  // namespace alate
