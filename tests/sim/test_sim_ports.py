from sim.servers.ports import free_port, release_port


def test_a_released_port_is_not_soon_given_again():
    given = set()
    for _ in range(1000):
        given.add(port := free_port())
        release_port(port)
    assert len(given) == 1000
