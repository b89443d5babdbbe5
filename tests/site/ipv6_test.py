"""A site whose host names have only IPv6 addresses."""

from pathlib import Path

from site_harness import BRIEFLY, HOSTS, SiteTest, main, on_host, shell


def give_names_only_ipv6():
    names = "127.0.0.1 localhost\n"
    for number, host in enumerate(HOSTS, 1):
        shell(f"ip -n {host} address add fd00:77::{number}/64 dev eth0 nodad")
        names += f"fd00:77::{number} {host}\n"
    Path("/run/hosts").write_text(names)


class OnlyIpv6(SiteTest):
    def test_a_job_starts_with_no_choice_of_interface(self):
        runs = [self.start(*on_host(host), *BRIEFLY, OMPI_COMM_WORLD_RANK=str(rank),
                           OMPI_COMM_WORLD_SIZE="6", PMIX_NAMESPACE="77")
                for rank, host in enumerate(HOSTS * 2)]
        for run in runs:
            self.succeed(run)
        self.check_verified(runs[0], (6, 3))


main(give_names_only_ipv6)
