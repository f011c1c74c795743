"""Databases that run in a guest, on the file system at /mnt, and sync every commit."""

from .guest import Guest

_POSTGRESQL = "/usr/lib/postgresql/15"


class SQLite:
    programs = ["sqlite3"]
    data_paths: list[str] = []
    counts_commits_without_io = True

    def start_load(self, guest: Guest) -> None:
        guest.run("""
            sqlite3 /mnt/db "PRAGMA journal_mode = WAL;
                CREATE TABLE items (id INTEGER PRIMARY KEY, key BLOB UNIQUE, text TEXT)"
            echo 0 >/tmp/commits
            (echo "PRAGMA synchronous = FULL;"
             seq 10000000 | sed "s/.*/INSERT INTO items VALUES (&, randomblob(100), \
                 replace(hex(zeroblob(500)), '00', &)); SELECT &;/"
            ) 2>/dev/null | sqlite3 -bail /mnt/db >>/tmp/commits 2>/tmp/errors &""")

    def count_commits(self, guest: Guest) -> int:
        return int(guest.run("cat /tmp/errors; test ! -s /tmp/errors; tail -n 1 /tmp/commits"))

    def recover_and_count_commits(self, guest: Guest) -> int:
        """Also checks the database's content."""
        integrity, row_count, last_id = guest.run("""sqlite3 -separator ' ' /mnt/db "
            PRAGMA integrity_check;
            SELECT sum(text = replace(hex(zeroblob(500)), '00', id)), max(id) FROM items"
            """).split()
        assert (integrity, row_count) == ("ok", last_id)
        return int(row_count)


class PostgreSQL:
    programs = [f"{_POSTGRESQL}/bin/{name}"
                for name in ("initdb", "pg_ctl", "pgbench", "postgres", "psql")]
    data_paths = ["/usr/share/postgresql/15", "/usr/share/zoneinfo/UTC",
                  f"{_POSTGRESQL}/lib/dict_snowball.so", f"{_POSTGRESQL}/lib/plpgsql.so"]
    counts_commits_without_io = False

    def start_load(self, guest: Guest) -> None:
        guest.run("mkdir /mnt/data; chown 1000 /mnt/data")
        self._run(guest, "initdb --data-checksums --no-locale --no-sync -D /mnt/data; sync")
        self._start_server(guest)
        self._run(guest, """
            pgbench --initialize --quiet
            pgbench --no-vacuum --client 4 --time 3600 >/dev/null 2>/tmp/errors &""")

    def count_commits(self, guest: Guest) -> int:
        """A transaction becomes visible only after its commit record has been synced."""
        guest.run("cat /tmp/errors; test ! -s /tmp/errors")
        return int(self._run(guest, "psql -At -c 'SELECT count(*) FROM pgbench_history'"))

    def recover_and_count_commits(self, guest: Guest) -> int:
        """Also checks that all tables agree on the total balance."""
        guest.run("rm /mnt/data/postmaster.pid; touch /tmp/errors")
        self._start_server(guest)
        totals = self._run(guest, """psql -At -c '
            SELECT sum(abalance) FROM pgbench_accounts UNION
            SELECT sum(tbalance) FROM pgbench_tellers UNION
            SELECT sum(bbalance) FROM pgbench_branches UNION
            SELECT sum(delta) FROM pgbench_history'""").split()
        assert len(totals) == 1, totals
        return self.count_commits(guest)

    def _start_server(self, guest: Guest) -> None:
        self._run(guest, "pg_ctl start -D /mnt/data -l /tmp/log -t 600 -o '-k /tmp -h \"\"'")

    def _run(self, guest: Guest, script: str) -> str:
        """Runs `script` as the user postgres."""
        return guest.run(f"""
            mkdir -p /etc
            echo postgres:x:1000:1000::/tmp:/bin/sh >/etc/passwd
            su postgres -c 'PATH={_POSTGRESQL}/bin:$PATH PGHOST=/tmp sh -e' <<'END'
{script}
END""")
