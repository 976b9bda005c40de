#include "unit/etcd/test_machine.h"

#include <netinet/in.h>
#include <sys/wait.h>

#include "base/check.h"
#include "etcd/etcd_process.h"

namespace alate {
namespace {

constexpr const char* kSecret = "0123456789abcdef";

/// Binds `socket` without listening, which keeps the port from other tests.
std::string reserve_address(const FileDescriptor& socket) {
  const int is_enabled = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  ALATE_CHECK(::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), size) == 0 &&
              ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size) == 0);
  return format_host_port("127.0.0.1", ntohs(address.sin_port));
}

}  // namespace

TestMachine::TestMachine(Reactor& reactor, Endpoint& endpoint, SupervisorOptions options)
    : reactor_(reactor),
      options_(std::move(options)),
      catalog_(endpoint, *this, [this](const CatalogStatus& status) { status_ = status; }) {}

void TestMachine::start_supervisor(const std::vector<std::string>& join_addresses) {
  const FileDescriptor reservation(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  options_.address = reserve_address(reservation);
  options_.join_addresses = join_addresses;
  supervisor_ = create_catalog_supervisor(options_);
  router_thread_ = std::make_unique<ReactorThread>();
  router_ = std::make_unique<Router>(router_thread_->get_reactor(), static_cast<LocalNodes&>(*this),
                                     RouterOptions{.id = 1,
                                                   .secret = options_.secret,
                                                   .listen_addresses = {options_.address},
                                                   .catalog_port = supervisor_.get()});
  router_thread_->start_thread();
  supervisor_->start_threads();
  connection_ = std::make_shared<StreamConnection>(reactor_);
  connection_->receive_messages([this](ByteView message) { catalog_.handle_message(message); });
  connection_->connect_to_path(get_directory().get_gateway_socket_path());
  catalog_.handle_connected();
}

void TestMachine::stop_supervisor() {
  if (!is_running()) return;
  connection_->close();
  catalog_.handle_disconnected();
  status_ = {};
  supervisor_->stop_threads(CatalogSupervisor::StopReason::kOperatorRequest);
  router_thread_->stop_thread();
  supervisor_.reset();
  router_.reset();
  router_thread_.reset();
}

pid_t TestMachine::get_etcd_pid() const {
  const FileDescriptor socket =
      connect_unix(get_directory().get_sockets_path() / kClientSocketName);
  ucred peer{};
  socklen_t size = sizeof(peer);
  ALATE_CHECK(::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
              peer.pid > 0);
  return peer.pid;
}

pid_t TestMachine::pause_etcd() const {
  const pid_t pid = get_etcd_pid();
  siginfo_t info{};
  ALATE_CHECK(::kill(pid, SIGSTOP) == 0 && ::waitid(P_PID, pid, &info, WSTOPPED | WNOWAIT) == 0);
  return pid;
}

TestMachines::TestMachines()
    : root_(std::filesystem::temp_directory_path() /
            ("alate-" + std::to_string(generate_random_id()))),
      endpoint_({.node_id = 1, .start_time = Clock::now()}, *this) {}

TestMachines::~TestMachines() {
  machines_.clear();
  std::filesystem::remove_all(root_);
}

TestMachine& TestMachines::get_machine(char label) {
  // The secret keeps apart concurrent tests that reuse each other's ports.
  const SupervisorOptions options{.state_directory = root_ / std::string{label},
                                  .secret = kSecret + root_.string(),
                                  .machine = {label},
                                  .is_loopback_only = true};
  return machines_.try_emplace(label, reactor_, endpoint_, options).first->second;
}

void TestMachines::start_machines(std::string_view labels) {
  for (const char label : labels) {
    std::vector<std::string> join_addresses;
    for (const auto& [other_label, other] : machines_) {
      if (other.is_running()) join_addresses.push_back(other.get_address());
    }
    TestMachine& machine = get_machine(label);
    machine.start_supervisor(join_addresses);
    wait_until([&] { return machine.get_status().is_settled; });
  }
}

void TestMachines::stop_machines(std::string_view labels) {
  for (const char label : labels) get_machine(label).stop_supervisor();
}

void TestMachines::wait_until(const std::function<bool()>& condition, Duration timeout) {
  for (const Instant deadline = Clock::now() + timeout; !condition();) {
    if (Clock::now() > deadline)
      throw std::runtime_error("the condition was false until the timeout");
    reactor_.wait_for_events(reactor_.prepare_wait(std::chrono::milliseconds(10)));
    endpoint_.advance_time(Clock::now());
    reactor_.dispatch_events();
    endpoint_.handle_timeout();
  }
}

CatalogResult TestMachines::await_result(
    const std::function<void(Catalog::Callback)>& start_request) {
  bool is_complete = false;
  CatalogResult result;
  endpoint_.advance_time(Clock::now());
  start_request([&](const CatalogResult& received) {
    result = received;
    is_complete = true;
  });
  wait_until([&] { return is_complete; });
  return result;
}

CatalogResult TestMachines::get_entry(char label, const std::string& key) {
  return await_result(std::bind_front(&Catalog::get_entry, &get_machine(label).get_catalog(), key));
}

CatalogResult TestMachines::list_entries(char label, const CatalogRange& range) {
  return await_result(
      std::bind_front(&Catalog::list_entries, &get_machine(label).get_catalog(), range));
}

CatalogResult TestMachines::commit_transaction(char label, const CatalogTransaction& transaction) {
  return await_result(std::bind_front(&Catalog::commit_transaction,
                                      &get_machine(label).get_catalog(), transaction));
}

std::string TestMachines::describe_members(char label) {
  std::string voters;
  std::string learners;
  for (const CatalogStatus::Member& member : get_machine(label).get_status().members)
    (member.role == CatalogStatus::Role::kLearner ? learners : voters) += member.machine;
  std::ranges::sort(voters);
  return voters + "/" + learners;
}

char TestMachines::find_leader(char label) {
  const auto& members = get_machine(label).get_status().members;
  const auto find_member = [&] {
    return std::ranges::find(members, CatalogStatus::Role::kLeader, &CatalogStatus::Member::role);
  };
  wait_until([&] { return find_member() != members.end(); });
  return find_member()->machine.front();
}

}  // namespace alate
