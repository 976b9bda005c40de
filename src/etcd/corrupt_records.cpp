#include "etcd/corrupt_records.h"

#include <thread>

#include "etcd/etcd_client.h"
#include "etcd/etcd_encoding.h"
#include "etcd/etcd_process.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using rpc::RangeRequest;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kRequestTimeout = 60s;
/// Of the attempts of one request that a running etcd answers with an error, or not in time.
constexpr size_t kMaxFailureCount = 5;
/// Large, because a range visits every key up to its end, whatever its limit.
constexpr uint64_t kPageRecordCount = 20'000;

/// An etcd process without a supervisor, and a blocking client of it.
class StandaloneEtcd {
 public:
  StandaloneEtcd(const StoreDirectory& directory, std::vector<std::string> arguments)
      : directory_(directory),
        process_(directory, EtcdProcess::kServerProgram, std::move(arguments)) {}

  /// Waits until etcd has started. Requires that `request` may be repeated.
  Bytes call_method(std::string_view method, ByteView request) {
    for (size_t failure_count = 0;; std::this_thread::sleep_for(kPollInterval)) {
      std::optional<EtcdResponse> response;
      Bytes body;
      client_.send_request(method, request, kRequestTimeout, [&](const EtcdResponse& received) {
        body = received.body.bytes;
        response = received;
      });
      while (!response) {
        reactor_.wait_for_events(reactor_.prepare_wait(kPollInterval));
        reactor_.dispatch_events();
      }
      if (response->error.empty()) return body;
      if (process_.poll_exit_status() ||
          (!response->was_refused && ++failure_count == kMaxFailureCount)) {
        throw std::runtime_error("cannot verify the catalog's records (" + response->error +
                                 "); see " + directory_.get_etcd_log_path().string());
      }
    }
  }

 private:
  const StoreDirectory& directory_;
  EtcdProcess process_;
  Reactor reactor_;
  EtcdClient client_{
      reactor_, [this](const StreamConnectionPtr& connection) {
        connection->connect_to_path(directory_.get_sockets_path() / kClientSocketName);
      }};
};

bool is_corrupt_record(ProtobufMessage key_value) {
  try {
    decode_record(key_value);
    return false;
  } catch (const CorruptRecordError&) {
    return true;
  }
}

}  // namespace

std::vector<std::string> remove_corrupt_records(const StoreDirectory& directory,
                                                const CatalogMember& self,
                                                const std::filesystem::path& etcd_path) {
  for (const char* name : {kPeerSocketName, kClientSocketName})
    std::filesystem::remove(directory.get_sockets_path() / name);
  std::vector<std::string> arguments = make_server_arguments(etcd_path);
  std::ranges::move(make_membership_arguments(self, {.members = {self}}),
                    std::back_inserter(arguments));
  arguments.emplace_back("--initial-cluster-state=existing");
  StandaloneEtcd etcd(directory, std::move(arguments));

  std::vector<std::string> corrupt_keys;
  for (std::string start;;) {
    const Bytes page = etcd.call_method(
        "KV/Range", encode_key_range(start, compute_prefix_end("")) +
                        encode_protobuf_field(RangeRequest::kLimit, kPageRecordCount));
    const auto records = ProtobufMessage{page}.list_messages(rpc::RangeResponse::kKeyValues);
    if (records.empty()) return corrupt_keys;
    for (const ProtobufMessage record : records) {
      if (!is_corrupt_record(record)) continue;
      const std::string& key = corrupt_keys.emplace_back(record.get_bytes(rpc::KeyValue::kKey));
      etcd.call_method("KV/DeleteRange", encode_protobuf_field(RangeRequest::kKey, key));
    }
    start = Bytes(records.back().get_bytes(rpc::KeyValue::kKey)) + '\0';
  }
}

}  // namespace alate
