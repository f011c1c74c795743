def pytest_addoption(parser):
    parser.addoption("--jobs", type=int, default=1,
                     help="slots of one core and 2 GiB; most scripts take one")
    parser.addoption("--walbd", default="build/walbd", help="the executable under test")
