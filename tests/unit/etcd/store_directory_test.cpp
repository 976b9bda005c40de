#include "etcd/store_directory.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace alate {
namespace {

namespace fs = std::filesystem;

TEST(StoreDirectory, KeepsAFormerReplicaWhoseSizeIsUnreadable) {
  std::string path = fs::temp_directory_path() / "alate-store-XXXXXX";
  ASSERT_NE(::mkdtemp(path.data()), nullptr);
  const StoreDirectory directory(path);
  fs::create_directories(directory.get_etcd_path() / "member/snap");
  fs::create_symlink("db", directory.get_etcd_path() / "member/snap/db");  // stat() gives ELOOP.
  directory.retire_etcd_files();
  EXPECT_TRUE(fs::is_symlink(path + "/data/etcd.former/member/snap/db"));
  fs::remove_all(path);
}

}  // namespace
}  // namespace alate
